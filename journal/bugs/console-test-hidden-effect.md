# A console test depended on the benchmark's data

**Found by** CI, which failed `TestConsoleOnBenchmarkData/VanishedItem` once. The same commit had passed that test elsewhere.

**How it showed.** After filtering an account's history by item type, the test waited for the burned item's ID, and the page ended with "Show 13 more".

**Cause.** A row shows its first 8 effects. The benchmark's data depends on the machine's speed, and in that run the kill had 21 effects of the item's type. The test expanded the rows before the filter, but not after it. The console was right.

**Fix.** The test expands the filtered rows. It now also requires the burn in them, and no effect of another type.

**Cost.** None.
