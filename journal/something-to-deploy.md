# An image, charts and Compose files that can be checked with no container engine

**The problem.** A company that tried the bridge could not go to production. Nothing but a Dockerfile existed, which had never been built. The database's password had to be in the TOML file, SIGHUP killed a service,
`/readyz` refused HAProxy's default check, and the release's manuals had 59 dead links. The machines that run the tests have no Docker engine.

| Question | Chosen | Not chosen, and why |
| --- | --- | --- |
| What builds the image | go-containerregistry, from the static program and the roots in `golang.org/x/crypto`. The same commit gives the same bytes | A Debian base needs a registry at each release, and brings a shell. The build machine's own roots differ from one machine to the next |
| One chart or six | Six, which a release stamps out from one set of templates and a few lines for each role | Six folders would repeat the templates. Links between them make Helm warn at each use, and a library chart needs a step to fetch it |
| What a chart's values are | The service's own file. The chart parses it, and sets the data folder and the addresses | A value for each setting would be a second format to document, and `trestle doctor` could not check it |
| Deployment or StatefulSet | StatefulSet for all, since it does not start a pod while the old one may run, and a key's nonces need one owner | A Deployment with `Recreate` does so only during upgrades |
| Secrets | `env:NAME` in place of a secret's file, and `env:NAME` or `file:PATH` in place of a whole URL | Expanding `${NAME}` in the file's text breaks on a quotation mark in a secret. In `password_file` it would also make the password a path, which errors print |
| SIGHUP | Ignored. Certificates were already read again by themselves | A reload would need a rule for each setting that cannot change while money is under way |
| Dead links in the archive | A link to a file that is not shipped becomes that file's path in the repository | Shipping the whole tree puts a `go.mod` in the folder where the manual has the user make one |

**How they are checked.** umoci unpacks the image. Bubblewrap then runs its files as user 10001 on a read-only root, where a coordinator and an API with the charts' files carry a deposit.
Helm installs each chart in a real API server with no nodes, which warns of any pod below Kubernetes' `restricted` standard. Helm's own sample chart must draw that warning first, so that silence means something.
Compose itself parses the Compose files. None of this starts a kubelet, mounts a volume, or builds the image of the database.

**A wrong turn.** The first test of the image hung for minutes, since it gave the coordinator the first port of a claimed range, on which the claim itself listens.
