package scale_test
import ("testing";"path/filepath")
func TestZZ(t *testing.T) { root, _ := filepath.Abs("../../.."); writeOverlay(t, root, "/dev/shm/peak/ov") }
