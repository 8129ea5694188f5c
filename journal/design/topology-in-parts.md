# Sending a large topology

**Problem.** 200,000 credentials of up to 6.4 kB, and the revoked ones beyond those, can exceed any frame. [The bug](../bugs/large-credentials-in-one-frame.md) has the symptoms. Only the chosen design was built.

| option for updates | verdict |
|---|---|
| Bound the credentials' total size | Lowers a documented limit, and does not help a cluster that is above it |
| Send the versions in steps | A State keeps only each record's latest version, so no node can rebuild an earlier one |
| Split the encoded frame | The sender keeps a copy for each receiver, and a lost part or a new sender starts over |
| The receiver pulls credentials in the order of their IDs (chosen) | The sender keeps only the cursor, and any node of the same history can continue |

The State may advance between two parts. The last message therefore repeats the credentials before the cursor that have changed since the first part, and a part from an older State than the previous one is ignored.
The receiver merges all at once, so a version still implies all its records, on which revocations depend.

A node sends a part only on request, and otherwise only offers it. The receiver has one request pending, since [copies from every peer filled a slow link](../bugs/slow-link-never-got-credentials.md).
It asks again when the supplier disconnects, when that echoes a later stamp without having sent the part, or after a timeout of 5 s that doubles up to 160 s.
It keeps its parts until its State changes, or until only nodes that cannot continue them make offers.

| option for the first version of a restore | verdict |
|---|---|
| Log the credentials as further versions | Nodes would replace their whole first version by a partial second one, and pass that to joining voters |
| Entries that only collect credentials, before the first version (chosen) | The machine stays at version 0 until the last, so nothing sees a part |

Those entries are used only above 60 MiB, where earlier releases fail anyway. They need no cluster version for that reason.
