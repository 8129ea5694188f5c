
## Later

The ranking by time, and the index rules, [no longer choose a history](../bugs/obsolete-history-won.md).
