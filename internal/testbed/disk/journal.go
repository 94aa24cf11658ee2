package disk

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	journalName   = "platter"
	journalHeader = "regrow platter 1"
	journalSlack  = 1 << 16 // lines
)

// A change is one line of the journal, in JSON.
type change struct {
	Op                 string
	Name               string
	To                 string `json:",omitempty"`
	Offset, Length, At int64
}

const placed, released, renamed = "place", "release", "rename"

// A journal keeps the layout in the disk's own folder, so that it survives a killed process and goes with a copy.
// It is no part of the model, and is never synced. What it loses, the next start lays out anew.
type journal struct {
	fs      vfs.FS
	path    string
	platter *platter

	file        vfs.File
	lines, most int
	err         error
}

func (j *journal) load() {
	f, err := j.fs.Open(j.path)
	if err != nil {
		return
	}
	defer f.Close()
	lines := bufio.NewScanner(f)
	if !lines.Scan() || lines.Text() != journalHeader {
		return
	}
	for p := j.platter; lines.Scan(); {
		var c change
		switch err := json.Unmarshal(lines.Bytes(), &c); {
		case err != nil || c.Name == "" || min(c.Offset, c.At, c.Length) < 0:
		case c.Op == placed && c.Length > 0:
			p.place(p.file(c.Name), extent{c.Offset, run{c.At, c.Length}})
		case c.Op == released:
			p.release(p.file(c.Name), c.Offset, c.Offset+c.Length)
		case c.Op == renamed:
			p.rename(c.Name, c.To)
		}
	}
}

func (j *journal) note(c change) {
	if j.err != nil {
		return
	}
	j.lines++
	if j.lines > j.most {
		j.err = j.rewrite()
	} else {
		j.err = json.NewEncoder(j.file).Encode(c)
	}
}

// rewrite replaces the journal with the shortest that gives the same layout.
func (j *journal) rewrite() error {
	text := bytes.NewBufferString(journalHeader + "\n")
	j.lines = 0
	for name, f := range j.platter.files {
		for _, e := range f.extents {
			j.lines++
			_ = json.NewEncoder(text).Encode(change{Op: placed, Name: name, Offset: e.offset, Length: e.length, At: e.at})
		}
	}
	j.most = 2*j.lines + journalSlack
	f, err := j.fs.Create(j.path+".new", vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if j.file != nil {
		_ = j.file.Close()
	}
	j.file = f
	if _, err := f.Write(text.Bytes()); err != nil {
		return err
	}
	return j.fs.Rename(j.path+".new", j.path)
}

func (j *journal) close() error {
	err := errors.Join(j.err, j.file.Close())
	j.err = errors.New("the disk is closed")
	return err
}
