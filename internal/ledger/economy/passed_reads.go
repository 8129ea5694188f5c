package economy

// SuspendReadHolds lets writes be evaluated as if the reserved plan of a read did not exist, until ResumeReadHolds.
// Nothing may commit or be evicted meanwhile.
func (*Economy) SuspendReadHolds(plan *Plan) { plan.addReadHolds(-1) }

// ResumeReadHolds undoes SuspendReadHolds.
func (*Economy) ResumeReadHolds(plan *Plan) { plan.addReadHolds(1) }

func (p *Plan) addReadHolds(sign int32) {
	for index := range p.legs {
		p.legs[index].account.holds.addKinds(p.legs[index].holds&holdsRead, sign)
	}
}
