# T1: DeposedLeaderTest times out on a held deletion

**Found by** a full test run on an overloaded machine.

**Symptom.** The test waited 90 s for the response to a DELETE that the storage proxy had held.

**Cause.** The proxy, not the system. The resumed leader closes that connection when it learns that its epoch has ended. If it did so first, the proxy forwarded the request, saw the
end of the connection and closed the server's side before the response. The later failure in the same run followed from it: the old leader was still isolated.

**Fix.** The proxy delivers a held deletion on a new connection. The test is unchanged, and the deletion now always reaches the server.

**Test.** `StorageProxyTest`.
