package meridianv1

// MaxOperationCount limits Transaction.operations. The SDK's builders check it, and docs/limits.md lists the other limits.
const MaxOperationCount = 1000
