# What a handshake costs on a billed link

**Problem.** Connections between sites are pooled, but each restart, cut and burst opens new ones, and their
handshakes are billed like any other byte.

`go test -bench Handshake ./internal/rpc/pki`: both ends, mutual TLS 1.3, Ed25519 certificates, on a busy machine.

| | bytes, both ways | time |
|---|---|---|
| Go's defaults (X25519 with ML-KEM), no resumption | 3,856 | 2.0 ms |
| X25519 alone, no resumption | 1,536 | 1.5 ms |
| resumed with Go's own tickets | 2,130 | 1.0 ms |
| resumed with a 26-byte ticket, the session kept by the server | **694** | 1.0 ms |

**A wrong guess.** We turned on session resumption to save bytes, and measured it only afterwards. It cost 39% more
than none. Go's tickets are stateless, so they hold the client's certificate chain, and each resumption sends one
ticket back and receives the next. Our certificates are smaller than that.

So the server keeps its last 2,048 sessions, and the ticket is a random name for one. A server that has restarted, or
forgotten the session, falls back to a full handshake.

Dropping ML-KEM gives up secrecy against a future quantum computer. docs/security.md says so.
