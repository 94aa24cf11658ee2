package report

import "testing"

func TestWhoeverTakesOverStartsFromTheLatestSavedReading(t *testing.T) {
	var c Counter
	var readings []Reading
	for range 3 {
		c.Add(Totals{RebuiltBytes: 10})
		r, _ := c.Poll(Reading{})
		readings = append(readings, r)
	}
	c.Poll(readings[1])
	c.Poll(readings[0]) // from a caller that was paused
	if now, saved := c.Poll(Reading{}); now.Totals.RebuiltBytes != 30 || saved.RebuiltBytes != 20 {
		t.Fatalf("got %+v and %+v", now, saved)
	}
}
