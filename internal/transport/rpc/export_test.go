package rpc

func (c *Client) CountPooledCalls() int64 { return c.pooledCallCount.Load() }

func (c *Client) IsSharing() bool { return c.server.Load() != nil }
