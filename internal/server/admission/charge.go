package admission

import "sync"

// Charge is memory that a credential holds outside any request in flight. It is safe for concurrent use.
type Charge struct {
	mutex      sync.Mutex
	connection Connection
	pool       Pool
	sizeBytes  int64
	isClosed   bool
}

// NewCharge returns a charge of 0 bytes in pool.
func (c *Controller) NewCharge(credentialID uint64, pool Pool) *Charge {
	charge := &Charge{pool: pool}
	c.InitializeConnection(&charge.connection, credentialID, nil)
	return charge
}

// JoinGroup must precede the first change of the charge.
func (c *Charge) JoinGroup(group *ResponseGroup) { c.connection.JoinGroup(group) }

// TryResize changes the charge to sizeBytes, unless that is an increase beyond the credential's share.
func (c *Charge) TryResize(sizeBytes int) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	changeBytes := int64(sizeBytes) - c.sizeBytes
	if changeBytes > 0 && !c.connection.hasMemory(c.pool, 0, changeBytes) {
		return false
	}
	c.addBytes(changeBytes)
	return true
}

// Add charges sizeBytes more, of memory that is already allocated.
func (c *Charge) Add(sizeBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addBytes(int64(sizeBytes))
}

// Close returns the memory. Later calls charge nothing.
func (c *Charge) Close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addBytes(-c.sizeBytes)
	c.isClosed = true
}

func (c *Charge) addBytes(changeBytes int64) {
	if !c.isClosed {
		c.sizeBytes += changeBytes
		c.connection.addUsage(c.pool, changeBytes)
	}
}
