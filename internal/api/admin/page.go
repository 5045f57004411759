package admin

import (
	"embed"
	"net/http"
)

// pagePolicy lets the page load only its own files and call only its own origin, and makes the browser refuse
// any assignment of a string as markup.
const pagePolicy = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed page
var pageFiles embed.FS

// registerPage serves the status page's files. They need no token, because a browser cannot send one when it
// navigates, and they hold no data: the script asks for the token and calls the API.
func registerPage(mux *http.ServeMux) {
	mux.HandleFunc("GET /status", func(w http.ResponseWriter, r *http.Request) { servePageFile(w, r, "index.html") })
	mux.HandleFunc("GET /status/{name}", func(w http.ResponseWriter, r *http.Request) { servePageFile(w, r, r.PathValue("name")) })
	mux.HandleFunc("GET /status/{$}", func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Location", "../status") // relative, so that it works below a proxy's prefix
		w.WriteHeader(http.StatusFound)
	})
}

func servePageFile(w http.ResponseWriter, r *http.Request, name string) {
	header := w.Header()
	header.Set("Content-Security-Policy", pagePolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-cache")
	http.ServeFileFS(w, r, pageFiles, "page/"+name)
}
