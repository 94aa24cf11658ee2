# The code of the spare parities

## The problem

A sixth of every disk is kept empty for a rack's repair. Two more local parities could lie there, and be dropped whenever room is needed. They are of use only if they cover what is already stored,
so a site's twelve fragments must keep their bytes, and one loss must still be regenerated from halves.

## Options

Only the last was built.

| option | why not, or why |
|---|---|
| Clay 10+4 | It has 256 planes, not 64, and other bytes in the two parities. Stored stripes would have to be recoded. |
| The shape 10+4 that `local` already has | It is plain Reed-Solomon, with other parities, and a lone loss reads ten fragments and not 5.5. |
| Two more checks on the stored symbols, plane by plane | The site's own checks are on the uncoupled symbols. The four would not be one Reed-Solomon word, so each loss would need a solve across the planes, and a proof of its own. |
| **Two more checks on the uncoupled symbols:** spare j is the sum of U(i)/(i+j), for j of 12 and 13 | Multiplied by (i+12)(i+13), the four checks span the polynomials of degree under 4. So each plane is a generalised Reed-Solomon word of length 14, and Clay's decoder works with one more factor in its weights. |

A spike had shown by rank that all 1,001 losses of four can be decoded. The argument above holds for any width and number of parities, so every shape of `local` has spares.

One function, `SiteProgram`, does both jobs: to make the spares is to decode them from ten others. So a worker needs no particular ten.

## Tested

With real bytes: all 1,001 losses of four of the default shape, and eight random ones of each other shape. The twelve come from the unchanged encoder, and the expected spares from their definition, byte by byte.

## Speed

`go test -run '^$' -bench Spares ./code`, on one core of a heavily loaded Xeon, with fragments of 2 MB. There were three runs of each, which varied up to threefold. The library's Reed-Solomon ran in turn with each, on as many bytes.

| | GB/s read | of Reed-Solomon's speed |
|---|---|---|
| make both spares | 1.4 to 4.2 | 0.13, 0.58 and 0.61 |
| decode three | 2.2 to 4.8 | 0.48 to 0.57 |
| decode four | 0.9 to 2.9 | 0.40 to 0.62 |

A node's disk feeds a worker 0.2 GB/s at most, so this is not the limit, and it was not tuned.

## What is left

A repair with a spare reads ten whole fragments. One loss still regenerates from the twelve alone, as before.
