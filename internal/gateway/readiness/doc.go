// Package readiness decides what a gateway tells its load balancer.
//
// It judges by probes and not by requests, because a gateway that has withdrawn gets none, and would return at once.
//
// # Rounds
//
// A gateway that has just started is ready after its first round. One that has withdrawn is ready again after two
// rounds in which less than a tenth of the volumes is unreadable. While most stores answer it late, its rounds are up
// to 2 s further apart.
package readiness
