# Narrower access, without IAM

**Problem.** Keys never expired, every grant could read, and a bucket was public whole or not at all, and never listable. xarray could not open a public Zarr cube, since s3fs follows each 404 with a listing. boto3's default links got 400.

## One way to narrow

A request must lie within its key's grants, as before. Temporary credentials and anonymous requests must also lie within a list of **permits**, each one `Allow` statement. Nothing else in the gateway knows of policies.

| option | why not |
|---|---|
| Translate a policy into grants | Grants have three levels. `s3:PutObject` alone would have to become `--add`, which cannot overwrite, or `--write`, which can delete. `*.png` has no form at all. |
| versitygw's evaluator | It needs accounts and ACLs, and takes the whole language. |
| **Match action and resource as S3 does** | It needs a table of 27 names, and can only take away from the grants. |

The parser refuses all that it would not act on, and a name that an object has twice: Go's decoder keeps the last, so `"Effect": "Deny", "Effect": "Allow"` would have allowed.

## Temporary credentials are not stored

Revoked keys stay as rows, so a row for each session would grow for ever, and cost a commit across sites. The token holds the parent, the end and the permits, and the secret is its HMAC under the parent's secret. So a changed token has another secret, and a revocation or a restore treats them as it treats the parent. The price is that one cannot be revoked alone.

## The listing after a 404

| option | |
|---|---|
| Let every public bucket be listed | It would show names that were published as links nobody can guess. |
| Only `--list` | Safe, but the plain command would still shut s3fs out. |
| Answer any listing that is empty | 200 against 403 would give names away a letter at a time. So would a marker. |
| **Answer an empty listing of a whole folder's name, with no marker** | It tells of a folder what HEAD tells of an object. |

That is still more than before, so it holds only for what the command publishes from now on, and never for a bucket policy, which means what it says.
Tried with xarray and s3fs, on cubes of Zarr 2 and 3 with an empty chunk: the consolidated ones open without `--list`, and all open with it.

## Keys that only upload

Listings are judged by their prefix alone, because nothing unreadable lay below something readable. An upload-only grant inside a readable one would break that, and filtering would cost every listing a check. Such a key is refused when it is made. `If-Match` needs the right to read, or a 412 would confirm a guessed MD5.

## Signature version 2

It signs a fixed list of parameters, which is older than `?retention` and `?legal-hold` and lacks `prefix`. So a link to upload an object could have lifted its hold, and one to list a folder could have listed the bucket. We sign every subresource of an object, and refuse links to a bucket. Values are signed unescaped, so one that contains the next parameter is refused: it could drop a `versionId`.

## Forms

versitygw's parser takes the file's size from the request's length, which is wrong if a field follows it, as the button does in S3's own example. The standard library's reader is used instead, with versitygw's check of the policy. A form of up to 1 MiB is read whole, so that its object is stored as any small one. A longer one is streamed with no stated size, and its policy is judged again at the file's end, before the last stripe is stored.

## What it costs

Medians from one client to a default lab with sites 30 ms apart, in three runs. AssumeRole takes 1.7 to 1.8 ms. A small GET takes 35 to 36 ms, by a link of either version or with temporary credentials.
A form of 10 kB takes 139 to 158 ms against a PUT's 138 to 154, and one of 60 MB 302 to 420 ms against 323 to 397.
