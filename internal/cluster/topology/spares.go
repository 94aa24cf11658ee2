package topology

import (
	"fmt"

	"github.com/regrow-archive/regrow/code"
)

// MostSpares is how many spare parities a site can add to its share of a volume.
const MostSpares = 2

// UsualSpares is Spares without the setting: all that the profile can have.
func (c *Cluster) UsualSpares() int {
	cd, err := code.New(c.Shape(c.Width()))
	if err != nil {
		return 0
	}
	return cd.Spares()
}

// CheckSpares says why new writes cannot have the spare parities that the cluster file asks for, or is nil.
func (c *Cluster) CheckSpares() error {
	switch {
	case c.Spares < 0 || c.Spares > MostSpares:
		return fmt.Errorf("spares is %d; use 0, 1 or 2", c.Spares)
	case c.Spares > c.UsualSpares():
		return fmt.Errorf("profile %s has no spare parities; use profile local, or set spares to 0", c.Profile)
	}
	return nil
}
