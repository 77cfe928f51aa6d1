# V191: an exception through some functions aborted the server

- State: fixed
- Test: the lead's CI check

**Symptom.** After an unrelated change of the lookup path, `WHERE id = 2.5` ended the server with SIGABRT in `_Unwind_Resume`,
without a message. The first guess, a compiler fault with temporaries in coroutines, was wrong.

**Cause.** GCC 14 moves the unlikely blocks of a function to a `.cold` part with its own unwind entry. If such a part has only an
unreachable block, it is empty, and the next part starts at the same address. LLD 22 keeps one entry for each address in
`.eh_frame_hdr`, which is the empty one, so the unwinder finds no entry for the next part. Release 2 has four such parts, one of
them that of a lookup's function call. Which functions they are changes with any edit. Clang's builds do not split functions.

**Fix.** `-fno-reorder-blocks-and-partition`. `readelf --debug-dump=frames` shows an empty entry as `pc=X..X`.
