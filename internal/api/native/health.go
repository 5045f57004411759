package native

import (
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
)

func (g *Gateway) serveHealth(request *fasthttp.RequestCtx, _ []byte) error {
	return respondHealth(request, "")
}

func (g *Gateway) serveStartup(request *fasthttp.RequestCtx, _ []byte) error {
	return respondHealth(request, g.FindStartupProblem())
}

func (g *Gateway) serveReadiness(request *fasthttp.RequestCtx, _ []byte) error {
	return respondHealth(request, g.FindReadProblem())
}

func (g *Gateway) serveUploadReadiness(request *fasthttp.RequestCtx, _ []byte) error {
	return respondHealth(request, g.FindUploadProblem())
}

func respondHealth(request *fasthttp.RequestCtx, problem string) error {
	if problem != "" {
		return frontend.NewError(fasthttp.StatusServiceUnavailable, "not_ready", problem)
	}
	respondJSON(request, fasthttp.StatusOK, map[string]string{"status": "ok"})
	return nil
}
