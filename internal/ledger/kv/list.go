package kv

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// A page ends early once it is this large.
const (
	mostPageEntries = 10_000
	mostPageBytes   = 16 << 20
)

func pageSize(limit int) int {
	if limit <= 0 {
		return mostPageEntries
	}
	return min(limit, mostPageEntries)
}

// Listing asks for the keys under a prefix. Those in which the delimiter follows the prefix are rolled up into folders,
// whose names end with its first occurrence there.
type Listing struct {
	Prefix, Delimiter string
	After             string // only the keys and folders whose names sort after this
	Limit             int    // of both together; zero for as many as a page holds
}

// Page is the start of a listing, at one revision.
type Page struct {
	Revision int64
	Keys     []*mvccpb.KeyValue
	Folders  []string
	Next     string // the After of the next page; empty if there is none
}

// List takes one seek for a folder, however many keys are in it.
func (s *Store) List(q Listing) (Page, error) {
	v, err := s.acquire()
	if err != nil {
		return Page{}, err
	}
	defer s.release(v)
	keys := under(q.Prefix)
	keys.from = max(keys.from, q.After+"\x00")
	rows, err := v.disk.NewIter(keys.bounds(keySpace))
	if err != nil {
		return Page{}, err
	}
	page, err := q.fill(rows)
	page.Revision = v.Revision
	return page, errors.Join(rows.Close(), err)
}

func (q Listing) fill(rows *pebble.Iterator) (page Page, _ error) {
	var last []byte
	for more, size := rows.First(), 0; more; {
		if len(page.Keys)+len(page.Folders) == pageSize(q.Limit) || size >= mostPageBytes {
			page.Next = string(last)
			break
		}
		key := rows.Key()[len(keySpace):]
		if folder, rolled := q.folderOf(key); rolled {
			if folder > q.After {
				page.Folders, last, size = append(page.Folders, folder), []byte(folder), size+len(folder)
			}
			more = rows.SeekGE([]byte(under(keySpace + folder).end))
			continue
		}
		r, err := decodeRow(key, rows.Value())
		if err != nil {
			return Page{}, err
		}
		page.Keys, last, size = append(page.Keys, r.keyValue()), r.Key, size+r.size()
		more = rows.Next()
	}
	return page, nil
}

func (q Listing) folderOf(key []byte) (_ string, rolled bool) {
	i := bytes.Index(key[len(q.Prefix):], []byte(q.Delimiter))
	if q.Delimiter == "" || i < 0 {
		return "", false
	}
	return string(key[:len(q.Prefix)+i+len(q.Delimiter)]), true
}
