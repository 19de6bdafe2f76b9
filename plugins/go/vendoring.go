//go:build vendoring

package backtrail

// No build has this tag. The import makes go mod vendor copy the overlay's tool along with the plug-in.
import _ "backtrail/overlay"
