package cli

import (
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/term"
)

// noteInterval spaces repeated lines where they cannot be redrawn.
const noteInterval = 5 * time.Second

// statusLine is redrawn in place on a terminal, and repeated now and then in a log.
type statusLine struct {
	cmd      *cobra.Command
	redraw   bool
	lastNote string
	lastDraw time.Time
}

// note prints text, unless it is empty or was the last note.
func (l *statusLine) note(text string) {
	if text != "" && text != l.lastNote {
		l.erase()
		l.cmd.PrintErrln(text)
	}
	l.lastNote = text
}

func (l *statusLine) progress(text string) {
	if l.redraw {
		l.erase()
		l.cmd.PrintErr(text)
	} else if time.Since(l.lastDraw) >= noteInterval {
		l.lastDraw = time.Now()
		l.cmd.PrintErrln(text)
	}
}

func (l *statusLine) erase() {
	if l.redraw {
		l.cmd.PrintErr("\r\x1b[K")
	}
}

func isTerminal(stream any) bool {
	file, ok := stream.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
