package cli

import (
	"bufio"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/cli/notation"
)

func addForceFlag(cmd *cobra.Command) { cmd.Flags().BoolP("force", "f", false, "do not ask first") }

func forced(cmd *cobra.Command) bool {
	force, _ := cmd.Flags().GetBool("force") // Fails only without addForceFlag.
	return force
}

// confirm asks before a step that cannot be undone.
func confirm(cmd *cobra.Command, question string) error {
	cmd.PrintErrf("%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() {
		// A read cannot be interrupted, so after Ctrl-C this ends with the process.
		answer, _ := bufio.NewReader(cmd.InOrStdin()).ReadString('\n')
		answers <- strings.ToLower(strings.TrimSpace(answer))
	}()
	var answer string
	select {
	case answer = <-answers:
	case <-cmd.Context().Done():
	}
	if !isTerminal(cmd.InOrStdin()) || cmd.Context().Err() != nil {
		cmd.PrintErrln()
	}
	if answer != "y" && answer != "yes" {
		return errors.New("not confirmed, so nothing changed; answer y, or add --force")
	}
	return nil
}

// confirmFor shows the position that would be lost, and asks unless --force is set.
func (in *invocation) confirmFor(name, action string) error {
	if forced(in.cmd) {
		return nil
	}
	sub, err := in.describe(name)
	if status.Code(err) == codes.DataLoss {
		return confirm(in.cmd, fmt.Sprintf("%s subscription %s, whose record is damaged?", action, name))
	} else if err != nil {
		return err
	}
	return confirm(in.cmd, fmt.Sprintf("%s subscription %s, acknowledged up to %s?", action, name, notation.Timestamp(sub.GetCheckpointTs())))
}
