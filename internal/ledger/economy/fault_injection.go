package economy

// DamagedField selects what FlipBits damages.
type DamagedField int

// The fields.
const (
	DamagedBalance DamagedField = iota
	// DamagedItemVersion is the version of the first item of an account's last page.
	DamagedItemVersion
)

// FlipBits flips one bit in field of every resident account, as faulty memory would. It is for the simulator.
func (e *Economy) FlipBits(field DamagedField) {
	for index := range e.accounts.entries {
		entry := &e.accounts.entries[index]
		if entry.id.Load() == 0 {
			continue
		}
		if resident := e.accounts.getState(entry.address); field == DamagedBalance {
			resident.marketBalance ^= 1 << 20
		} else {
			account{resident, e}.getItems().FlipVersionBit()
		}
	}
}
