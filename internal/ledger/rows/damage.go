package rows

import "fmt"

// MemoryDamage is the value of the panic with which the state machine stops when a resident row does not have its
// checksum. It has neither used nor written the row, and must not be called again.
type MemoryDamage struct{ Key []byte }

func (d MemoryDamage) Error() string {
	return fmt.Sprintf("the resident row %x does not have its checksum", d.Key)
}
