package backup

import "github.com/regrow-archive/regrow/internal/cluster/stripe"

// Verify reads all of it, and so finds a file that has rotted.
func (b *File) Verify() error {
	if b.Header.Archived != nil {
		for _, c := range b.Header.Archived.Copies {
			if _, err := b.content(c); err != nil {
				return err
			}
		}
		return nil
	}
	for g := range stripe.Group(b.Header.Groups) {
		if err := b.section(b.Header.Sections[g], b.Header.Sections[g+1], func(func(any) error) error { return nil }); err != nil {
			return err
		}
	}
	return nil
}
