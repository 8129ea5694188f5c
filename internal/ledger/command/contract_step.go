package command

// ContractStep identifies a transaction of the SDKs' contract builders by its kind.
type ContractStep uint8

// The contract steps that have a rule in package economy. Each but StepJobStart has the contract's item in the precondition Operations[0].
const (
	NoContractStep ContractStep = iota
	StepJobStart
	StepJobDelivery
	StepCourierAcceptance
	StepCourierDelivery
)

// ClassifyContractStep returns the step whose kind and form c has, whether or not the rules of contracts apply to it.
func (c *Command) ClassifyContractStep() ContractStep {
	if c.Type != TypeTransaction {
		return NoContractStep
	}
	if string(c.Kind) == "job_start" {
		return StepJobStart
	}
	if len(c.Operations) == 0 || c.Operations[0].Type != OperationCheckItem {
		return NoContractStep
	}
	switch string(c.Kind) {
	case "job_delivery":
		return StepJobDelivery
	case "courier_acceptance":
		return StepCourierAcceptance
	case "courier_delivery":
		return StepCourierDelivery
	}
	return NoContractStep
}

// GetContractStep is ClassifyContractStep for a transaction to which the rules of contracts apply. Its coordinator decides
// that, and sets Flag, so that all its shards agree whatever the versions of their entries.
func (c *Command) GetContractStep() ContractStep {
	if !c.Flag {
		return NoContractStep
	}
	return c.ClassifyContractStep()
}
