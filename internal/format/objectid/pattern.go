package objectid

import "regexp"

// Pattern finds the start of an ID within other text, in either case.
var Pattern = regexp.MustCompile(`(?i)[0-9a-f]{16}-(?:[eyz2-7][a-z2-7]{46}|[a-z2-7]{40})`)
