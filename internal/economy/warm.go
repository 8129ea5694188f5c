package economy

// warmBatchSize is the number of accounts whose cache misses overlap.
const warmBatchSize = 32

// WarmAccounts brings the resident ones of accountIDs into the CPU cache, shortly before the commands
// that use them. It changes no result.
//
// A command follows three pointers that each depend on the previous one: the map entry, the account and
// its items. Following each level for a whole batch lets the CPU wait for many of those misses at once.
func (e *Economy) WarmAccounts(accountIDs []uint64) {
	var batch [warmBatchSize]*account
	var sum uint64
	for len(accountIDs) > 0 {
		ids := accountIDs[:min(len(accountIDs), warmBatchSize)]
		accountIDs = accountIDs[len(ids):]
		for _, id := range ids {
			sum += e.accounts.warmEntry(id)
		}
		for index, id := range ids {
			batch[index] = e.accounts.get(id)
		}
		for _, resident := range batch[:len(ids)] {
			if resident != nil {
				sum += resident.epoch + resident.itemCount + uint64(resident.getSizeBytes())
			}
		}
		for _, resident := range batch[:len(ids)] {
			if resident != nil {
				sum += resident.items.WarmLastPage()
			}
		}
	}
	e.warmedSum = sum
}
