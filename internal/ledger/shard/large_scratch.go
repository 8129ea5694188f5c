package shard

// Scratch space above these sizes is not kept for the next entry.
const maxScratchBytes, maxScratchEffectCount = 2 << 20, 4096

// releaseLargeScratch frees what a large move has left in the scratch space. Each replica would otherwise keep several
// copies of its largest move, outside every budget.
func (s *sharedState) releaseLargeScratch() {
	if cap(s.scratch.payload) > maxScratchBytes || s.scratch.effects.GetCapacity() > maxScratchEffectCount {
		s.scratch = scratch{}
		s.economy.ReleaseScratch()
	}
}
