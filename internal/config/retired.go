package config

// retiredKeys are the settings of released versions that no longer have an effect. They are accepted and ignored.
var retiredKeys = []string{
	"gateway.writer.batch_interval",
	"store.background.latency_ratio",
	"store.background.min_delay",
}
