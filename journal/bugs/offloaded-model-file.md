# A model that `fetch_model` offloaded to the disk could not run

**Found by** an independent tester. Its forward pass raised `FileNotFoundError`.

**Cause.** `transformers` reads offloaded tensors from the source file on demand, and the client deleted that on return.

**Fix.** The directory of such a model is deleted with the model, or at the process's exit.

**Cost.** That file stays on the disk meanwhile.

**Tests.** `test_files_of_an_offloaded_model_last_as_long_as_the_model` in `tests/api/test_client.py`.
