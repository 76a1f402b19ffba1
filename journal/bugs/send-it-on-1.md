Status: fixed
Test: go test ./transfer -run TestAnOnwardTransferSaysWhenItCanBeSentOn

# A status said that anyone can send a transfer on, while its second route was closed

The sentence for the reason `forward` was false while the second route was paused, retired or disconnected. It now states that condition.
Naming the obstacle would need every reader to read the second route's state, so only `trestle relay` does. The SDK and the web app have no sentence of their own.
