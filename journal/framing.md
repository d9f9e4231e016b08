# Messages that can be skipped, and are decoded once

## A length for messages

Each of the last two releases changed the wire, and so needed a restart of the whole fabric. A node stopped reading at the first kind that it did not know.

| Option | Bytes for a connection's 43 messages | Trouble |
|---|---|---|
| A length before every message | 43 more, of about 330 between sites. A `Grant` grows from 2 to 3. | Tuples, ballots and ids are written against the message before. A reader that skips one would misread the rest, so those savings would have to go too. |
| Runs of one kind, each with a length | About the same as today | The same, at every run. Sorting by kind would also reorder messages. |
| **A length only for kinds that a later release adds, which are written against nothing** | None | A field cannot be added to one of today's kinds; that takes a new kind. |

The bytes are counted, not measured. Every node of a wire version knows that version's kinds, so their lengths would tell it nothing.

## Decoding once

The look ahead decoded each letter to load its table entries, and the handlers' pass decoded it again. The `Dispatcher` keeps the decoded messages in one vector for each kind, with their order.
These are from a loop over 200,000 of an opening's six commonest messages in runs of about six, on a busy machine, in ns for each:

| | Write | Read |
|---|--:|--:|
| Before | 12.7 to 15.9 | 21.1 to 29.8, twice |
| Long numbers with no branch on their length, and each message's fields in one function | 14.9 to 20.1 | 17.8 to 25.5, once |

So reading a message fell from about 42 ns to 18 and a second jump. We had expected writing to gain too. It lost a sixth in each pair of runs, so the writer keeps its loop.
The change was not resolved by itself in a whole drill: 4.8 to 5.6 core-µs for a connection-second after it, and 5.3 to 5.6 before, with `batch_ms = 3` on an overloaded machine.
