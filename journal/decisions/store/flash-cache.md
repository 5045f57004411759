# A read cache on flash
