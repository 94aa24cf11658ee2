# A decimal comma multiplied a size by ten

**Fixed.** The cluster ran by a number that its operator had not meant, and nothing said so.

- **How it showed:** a quota of `1,5TB` was 15 TB, and `repair limit 2,5Gbit` was 25 Gbit. A link of `40G` was 320 Gbit. All after a `---` in the cluster file was ignored.
  `capacity: 15` and `10.1.1.{231..270}` were accepted. `7d` was told to be "above zero", and `version: 1.0` to upgrade regrow.
- **The rest of its kind,** found by going through every flag: `--nodes-per-site 016` was 14. `NaN` and negative times were taken. `0.5` as a quota or limit became 0, which lifts it.
  `regrow log --since 2` and `--since 2027-01-05T9` were compared with the log as text, so the second showed nothing of that day.
- **Cause:** each value went straight to a library's parser. `humanize.ParseBytes` drops commas, kong reads integers as Go does, and `yaml.Unmarshal` stops after one document.
- **Fix:** package `units` reads every size, rate, time, price and count, for the file and for flags. docs/operations.md has the table. What has one meaning is read (`7d`, `15 min`, `40Gbps`), and the rest is refused with its cause.

## Topologies that are signed already

A running cluster holds its file as signed text, and every process parses that at each start. If `2,5Gbit` were refused there, the cluster would not start. If it were read as 2.5, an upgrade would change a setting.

| option | judgement |
|---|---|
| Read `1,5` as 1.5, and record in each edition which parser it is for | One text would have two meanings. `apply` compares texts, and would see no change. `1,500` would still have to be refused. |
| Rewrite stored topologies in the upgrade | Only the authority can sign, and every process keeps a copy. |
| **Refuse, and never give a spelling a new meaning** | Chosen. `parseSigned` uses the old reading for what the new one refuses, and needs no mark. The operator hears of the slip at the next `apply`. |

## Numbers with no unit

Refusing them all would break scripts, and every lab's cluster file, which have plain bytes. So they are bytes above 100,000. That is the fastest common link in Mbit/s, and more than any disk in GB.
`copies_up_to: 65536` must now be written `65536B` or `64KiB`.

## What was tried on it

- `FuzzNoSpellingChangesItsMeaning` ran 109,000 texts through the old and the new readers. None that both accept differed.
- Two cluster files were each rewritten in 31 ways, as editors and people change them. None was misread. A non-breaking space after a key was blamed on the indentation, and the message now names it.
- **A wrong guess:** that a file in UTF-16 could not be signed, so that refusing it would cost nothing. `regrow init` of 0.1.1 takes one, so it is still read.
- A reviewer found that `regrow init`, run again to replace keys, refused the very text that the cluster was signed with. It now goes by the signed topology.
- **Another wrong guess:** that no capacity under 1 MB is meant. `regrow bench faults` fills a node by giving it 64 KiB, which is now the least.
- **Tests:** `TestSizesAsTyped` and its neighbours, `TestErrorsNameTheLineAndTheFix`, `TestASignedTopologyKeepsItsMeaning`, `TestEveryNumericFlagNamesWhatIsWrongWithAValue`.
