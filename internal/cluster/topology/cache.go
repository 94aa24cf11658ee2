package topology

import "path/filepath"

const leastDiskCache, mostDiskCache = 1e6, 1e15

func (p *parser) diskCache(size, dir value) {
	c := &p.cluster
	c.DiskCacheBytes, c.DiskCacheDir = size.size(0), dir.text("")
	if n := c.DiskCacheBytes; n != 0 && (n < leastDiskCache || n > mostDiskCache) {
		size.errorf("disk_cache is %s; use 0 for none, or a size from 1MB to 1000TB, such as 4TB", size.text(""))
	}
	if c.DiskCacheDir != "" && !filepath.IsAbs(c.DiskCacheDir) {
		dir.errorf("disk_cache_dir is %q; use a whole path, such as /var/cache/regrow", c.DiskCacheDir)
	}
}
