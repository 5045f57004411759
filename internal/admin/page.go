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
	for path, file := range map[string]struct{ name, mediaType string }{
		"/status":            {"index.html", "text/html; charset=utf-8"},
		"/status/script.js":  {"script.js", "text/javascript; charset=utf-8"},
		"/status/styles.css": {"styles.css", "text/css; charset=utf-8"},
		"/status/icon.svg":   {"icon.svg", "image/svg+xml"},
	} {
		mux.HandleFunc("GET "+path, func(w http.ResponseWriter, _ *http.Request) {
			header := w.Header()
			header.Set("Content-Type", file.mediaType)
			header.Set("Content-Security-Policy", pagePolicy)
			header.Set("X-Content-Type-Options", "nosniff")
			header.Set("Referrer-Policy", "no-referrer")
			header.Set("Cache-Control", "no-cache")
			content, _ := pageFiles.ReadFile("page/" + file.name) // a test loads every file
			_, _ = w.Write(content)
		})
	}
}
