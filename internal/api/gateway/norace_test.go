//go:build !race

package gateway

const isRaceBuild = false
