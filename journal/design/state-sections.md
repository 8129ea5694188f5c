# Tagged sections in a shard's checkpoint

Three layouts of the shard's state row shared format version 1, and were told apart by the bytes that remained. The last one ended with a list that ran to the end of the row,
so nothing more could be appended.

A row for each new piece of state was considered. It needs a key, a deletion when the piece is unused, and its own part in the comparison of replicas, which hashes this one row.
Format 2 instead ends with tagged sections, each with its length. An empty section is omitted, so that a later release writes nothing new until a feature is active, and can
be rolled back. An unknown tag is an error, but not damage: treating it as damage would make an old binary discard a good replica.

Each section costs five bytes. The stored data of the three releases covers the reader of format 1.
