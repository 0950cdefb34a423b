# A test of malformed input

Model testers had found several crashes and one leak that each took a single field. `MalformedInputTest` now sends every frame type and HTTP route with extreme and corrupted fields.

**Results.** It found no bug in seed 1, or in seed 2 at six times the length. It fails without the range check of a scan's other partitions, where a node exits, and without the read permission of a claim, where a value leaks.

**Wrong guesses.** At first hardly any call succeeded, because the malformed last frame closed the connection and cancelled them. That frame now comes later. With up to 150 frames per connection the test
missed the removed range check, and with 400 it finds it. So one run samples combinations of fields, and proves nothing about the others.
