# Search

## Problem

An agent found a memory by paging through 60,000 items in about 830 calls. The target was 20 ms at that size, at no cost to a
store that never searches.

## Options

Only the chosen ones were built.

| Question | Choice | Rejected |
|---|---|---|
| Where is the index? | A file per scope beside the store | Tables in the store: its checksums, salvage and migration would have to know FTS5's tables, and damage to derived data would cause a repair |
| When is it updated? | At each search, from the writes after its token, in one snapshot with the hits | At each write: every path that applies a write, a rewind or a catch-up would need a hook, and sync would pay |
| How do dead words leave? | Each exhaustive compaction deletes the files | FTS5's `secure-delete`, which needs a search to run after the delete |
| Scripts without spaces | One token per character, and a query's word is a phrase | The trigram tokenizer, which cannot match the two characters of most Chinese words |
| Inflections | A word also matches as a prefix, and ranks lower | The Porter stemmer, which knows only English |

The replication property tests search after every step, so the index follows catch-ups, purges, rewinds and restores there.
The deterministic simulator does not search.

## Measurements

60,000 items of 10 to 70 English words, through the daemon, nine calls each, on a development build beside compilers.

| Query | Matches | Median and longest, ms |
|---|---|---|
| An absent word | 0 | 1.2, 17 |
| A rare word | 88 | 6.5, 7.9 |
| Two words | 480 | 10, 13 |
| A common word | About 15,000 | 17, 23 |
| `the`, or a word of every key | About 50,000; 60,000 | 58, 84; 45, 59 |
| The first search after a write | | 25, 29 |

The first search took 1.8 s, and the index 14 MB beside a store of 9.6 MB. **The target is missed** for a word that most items have,
because BM25 scores every match, and after a write, which adds the syncs of the index's commit.

## Wrong guess

That an MCP tool needs only its handler. The call queue has its own list of the tools that are reads, and a read that is missing
there preempts itself forever.
