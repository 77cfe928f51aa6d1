// Makes mimalloc the allocator of operator new, in the shared libraries too.
#include <mimalloc-new-delete.h>
