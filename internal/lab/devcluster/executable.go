package devcluster

// SetExecutable replaces the binary of the processes that start from now on.
func (c *Cluster) SetExecutable(path string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.options.Executable = path
}
