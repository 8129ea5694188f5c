package economy

// DamagedField selects what FlipBits damages.
type DamagedField int

// The fields.
const (
	DamagedBalance DamagedField = iota
	// DamagedItemVersion is the version of the first item of an account's last page.
	// The record's own checks miss it, as they would a wrong computation.
	DamagedItemVersion
	// DamagedItemRecord is DamagedItemVersion that the record's own checks detect.
	DamagedItemRecord
)

// FlipBits flips one bit in field of every resident account, as faulty memory would. It is for the simulator.
func (e *Economy) FlipBits(field DamagedField) {
	e.accounts.visitAll(func(resident *accountState) {
		if field == DamagedBalance {
			resident.marketBalance ^= 1 << 20
		} else {
			account{resident, e}.getItems().FlipVersionBit(field == DamagedItemVersion)
		}
	})
}
