# A first use, by the manuals alone

A language model that was new to the project tried a fresh clone of a224d746, without reading the source or the journal.
It ran `make demo` and the README's two payments, and followed a gateway's payment to `succeeded`. It set up a signer, rotated it in, and saw it sign.
It paid a file of two rows, and got a statement that passed `--check`. Every amount was right.

| What confused it | What changed |
| --- | --- |
| The new signer was `ready`, but no coordinator read its feed. The steps for a rotation covered only a new key at an old URL | [admin.md](../docs/admin.md#rotating-a-signer-while-the-bridge-runs) says who must list the feed |
| The doctor says to fix each `FAULT`, but an operator who is joining cannot fix `role` | [operating.md](../docs/operating.md) says to expect it |
| A signer on the demo took three manuals and `network.json` | [signer.md](../docs/signer.md#try-it-on-the-demo) has the commands |
| `trestle statement` needs the API's address, which the demo does not print | [statements.md](../docs/statements.md) says where it is |

The README and the demo's hints both used `invoice-1` for different payments, so whichever came second was refused, as it should be.

Three messages were left as they are. `trestle init signer` says to fill in capitals when the file has no blanks. The doctor says "in blocks []" of contracts
in a genesis block. `trestle pay` rounds a tiny cost to "gas is about 0 coin".

It did not try `make test`, the web app, TLS, systemd, or a delivery that needed the new signer's signature.
