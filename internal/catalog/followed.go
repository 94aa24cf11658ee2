package catalog

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/regrow-archive/regrow/internal/cluster/stripe"
)

// Followed is for a group of a backup. It shows follow each version of some keys, to have it list the copies that packing and recoding
// have made since. It gives the changes to the group's rows which that takes.
func Followed(
	g stripe.Group, rows func(prefix string) iter.Seq[*mvccpb.KeyValue], names iter.Seq[Name], follow func(Entry), at time.Time,
) (puts []*mvccpb.KeyValue, deletes [][]byte, _ error) {
	for n := range names {
		entries, err := entriesOf(rows, n)
		if err != nil {
			return nil, nil, err
		}
		for _, e := range entries {
			before, listed := e.LoadedRows(g), e.Extents()
			if follow(e); slices.Equal(listed, e.Extents()) {
				continue
			}
			was := make(map[string][]byte, len(before))
			for _, row := range before {
				was[string(row.Key)] = row.Value
			}
			for _, row := range e.LoadedRows(g) {
				if old, had := was[string(row.Key)]; !had || !bytes.Equal(old, row.Value) {
					puts = append(puts, row)
				}
				delete(was, string(row.Key))
			}
			for _, row := range before {
				if _, gone := was[string(row.Key)]; gone {
					deletes = append(deletes, row.Key)
				}
			}
			for _, left := range listed {
				if left.Sharers > 1 && !slices.Contains(e.Extents(), left) {
					puts = append(puts, firstRow(vacancyKey(left), encode(vacancy{Since: at.UnixMilli(), Length: left.Length})))
				}
			}
			puts = append(puts, e.QueueRows(at)...)
		}
	}
	return puts, deletes, nil
}

// entriesOf gives a key's versions, the latest first, or else its one record.
func entriesOf(rows func(prefix string) iter.Seq[*mvccpb.KeyValue], n Name) (entries []Entry, _ error) {
	records := slices.Collect(rows(versionsOf(n.Bucket, n.Key).from))
	if key := objectKey(n.Bucket, n.Key); len(records) == 0 {
		for row := range rows(key) {
			if string(row.Key) == key {
				records = append(records, row)
			}
			break // the others are of longer keys
		}
	}
	for i, record := range records {
		o, err := decodeObject(n.Key, record)
		if err != nil {
			return nil, err
		}
		e := Entry{Bucket: n.Bucket, Object: o}
		if o.Latest = i == 0 && o.rank != 0; o.paged() {
			for row := range rows(partSpace + e.UploadID()) {
				if p, err := decodePart(row); err != nil {
					return nil, err
				} else if o.hasPart(p.Number) {
					e.Parts = append(e.Parts, p)
				}
			}
		}
		entries = append(entries, e)
	}
	return entries, nil
}
