# Block commands did less than they confirmed

**Found by** the testers of the operator's tools and of field setups.

| How it showed | Cause | Fix |
|---|---|---|
| A block with `--for` ended a lasting one. | Both have one key. | The later end is kept, and the command says so. |
| A file with CR line ends gave only its first network, also as a map. A block file with a BOM was refused. | There were two readers, and both ended lines only at LF. | One reader knows all of Unicode's line ends, quotes, and the `; ` comments of published lists. It refuses a line that could be read in two ways. |
| Of two large files at once, the refused one left hundreds of blocks. | Room was checked before each write of 60. | The first write keeps room for the whole file, in the blocks' fence. |
| `block remove` left 4 of 64 blocks. | One write erases 60. | It repeats until none is left. |

Taking a refused file's blocks back was not chosen: they would have been in force meanwhile, and both commands could fail.

**Cost.** To shorten a block, one must remove it first. A killed command keeps its room for 30 s.

**Test.** `test_a_file_blocks_all_that_it_lists_and_shortens_no_block`, `test_of_two_files_that_do_not_both_fit_one_adds_nothing`, `test_a_removal_ends_the_blocks_of_every_service` and `NetworkFile.IsReadAsPeopleSaveIt`.
