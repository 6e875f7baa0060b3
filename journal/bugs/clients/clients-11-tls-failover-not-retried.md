# A master that died during a TLS handshake failed the request

**Found by.** An independent model tester of clients and guards.

**Symptom.** The client exited with advice about certificates, although two masters were alive.

**Cause.** Every `SSLHandshakeException` counted as a certificate error.

**Fix.** Only a `CertificateException` does. Any other failed handshake is a failed connection, and the next master is tried.

**Test.** `ClientFailureTest.triesOtherMastersAfterFailedHandshake`.
