package traffic

import meridianv1 "github.com/dovetailforge/meridian/api/meridian/v1"

// readAroundPayments reads two accounts just before and just after payments between them, so that all may share a log entry.
func (c *Clients) readAroundPayments(payer *account) {
	payee := c.drawOtherAccount(payer)
	for range 2 {
		c.sendRead(&meridianv1.Read{Accounts: []*meridianv1.AccountQuery{newFullQuery(payer), newFullQuery(payee)}}, 0)
		c.sendTransaction(payer, newTransaction("payment", c.drawPay(payer, payee)))
	}
}
