# Different old images on each site's flash

## Problem

Both sites keep the same 22 days of images on flash, and 13.5% of the image reads reach hard disks under the steep curve. [That share](flash-for-images.md) sets the p99.
