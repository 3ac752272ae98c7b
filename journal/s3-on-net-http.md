# The S3 gateway on net/http

Model-made checks on real processes found three faults with one cause, the HTTP server (fasthttp behind Fiber).

| Fault | Cause |
|---|---|
| W12: a put whose header preceded DeleteBucket revived the bucket | The handler, which notes the bucket, ran only after 8 KiB of the body, and after status 100 |
| SEC9: the body of a request with an unknown method became the next request | The router answered by itself, so the gateway's drain did not run, and the server has none |
| A put that stalled in its first 8 KiB got `BadRequest`, which SDKs do not retry | The server reported the timeout as a parse error |

## Options

| Option | Verdict |
|---|---|
| Three patches: a version sample for the time of the header, a drain in the error handler, a mapping of the timeout | The sample leaves a window of 50 ms. The server already needed guards for short bodies, trailers, the end of TLS input and the arrival time |
| net/http, with own signature code | Duplicates versitygw's verification and chunk decoders |
| net/http, with the head converted for versitygw | Chosen. Operations read the converted head too, so one parser decides what is signed and what is done |

A write now reads its bucket before it reads or requests a byte of its body. A DeleteBucket before that read precedes the put for every observer
of the gateway's responses. The arrival header, the TLS wrapper and the [comparison with a version sample](bugs/bug-put-survives-bucket-recreation.md) are gone.
A refused put with `Expect: 100-continue` no longer uploads its body.

**Wrong guess.** net/http sends no status 100 for an empty body, which looked harmless. The AWS CLI then hung for 60 s on the next request of that connection,
and `TestAWSCLI` failed. The gateway sends it.

## Cost

CPU time of the gateway, old and new alternately, three runs with curl on a busy machine:

| Load | fasthttp | net/http |
|---|---|---|
| 10,000 gets of 2 KiB, 16 at once | 3.07, 3.19, 2.77 s | 3.36, 3.72, 3.16 s |
| 10 gets of 64 MiB | 2.63, 2.34, 2.36 s | 2.27, 2.44, 2.27 s |

A request that is not valid HTTP, or has over 32 KiB of headers, gets net/http's plain text instead of an XML error.

## Tests

`TestWriteWhoseHeaderPrecedesDeleteBucketIsRefused` replaces two tests that built a request without a server. See also `TestBodyOfARefusedRequestIsNotParsedAsARequest`.

The tests on sockets had a stall threshold of an hour. They now have the default, and their SDK repeats only the refusal of a stalled write, which a pause of the test process can cause.
`TestPutWithAStalledBodyUnderTheDefaultTimeouts` checks both sides of the threshold and of the idle timeout in fake time, without retries.
