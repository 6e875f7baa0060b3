# Reset connections used up the connection limit

**Found by.** An independent model tester of clients and connectors.

**Symptom.** After 2,000 abandoned requests, the leader refused every client.

**Cause.** `HttpExchange.close` discards the error of its flush, and the JDK then keeps counting the connection.

**Fix.** `HttpServers.sendResponse` flushes explicitly, on masters and workers, so the error leaves the handler.

**Test.** `HttpServerTest.countsResetConnectionUntilItsHandlerEnds`.
