# The build has the version that it refuses

Found by a model reviewer of the documents, together with `documented_maven_modules_do_not_exist`.

- `tenure --version` printed 0.1.0, while the changelog says that processes of 0.1.0 are refused. Nobody had raised the version after the wire format changed. It is now 0.2.0 in every `pom.xml`, the Python package and the changelog.
- getting-started.md said that `embedded` and `shedlock` are installed like `client`, but `-pl` takes a directory, and those had moved to `integrations/`. The page now gives both options.

An application must change the version of its dependency when it installs the new client.

`.ci/check-distribution` requires that the version of the archive is the changelog's newest and the one in getting-started.md, and has Maven select every module that a page names after `-pl`.
`mvn validate -pl embedded` fails, and the old changelog had no heading for the build's version.
