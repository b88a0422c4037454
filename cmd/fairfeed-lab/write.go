package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fairfeed/fairfeed/lab/writer"
)

func newPutCommand() *cobra.Command {
	return writeCommand("put KEY VALUE", "Write a row to the stand-in store", 2, func(ctx context.Context, pd string, args []string) (uint64, error) {
		if args[1] == "" {
			return 0, errors.New("the store takes no empty value; try delete")
		}
		return writer.Put(ctx, pd, []byte(args[0]), []byte(args[1]))
	})
}

func newDeleteCommand() *cobra.Command {
	return writeCommand("delete KEY", "Delete a row from the stand-in store", 1, func(ctx context.Context, pd string, args []string) (uint64, error) {
		return writer.Delete(ctx, pd, []byte(args[0]))
	})
}

func writeCommand(use, short string, arguments int, write func(ctx context.Context, pd string, args []string) (uint64, error)) *cobra.Command {
	cmd := &cobra.Command{Use: use, Short: short, Args: cobra.ExactArgs(arguments)}
	pd := cmd.Flags().String("pd", demoPD, "PD's `HOST:PORT`")
	timeout := cmd.Flags().Duration("timeout", 10*time.Second, "how long to wait for the store")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if args[0] == "" {
			return errors.New("the key is empty")
		}
		ctx, cancel := context.WithTimeoutCause(cmd.Context(), *timeout, fmt.Errorf("gave up after %v; is fairfeed-lab up running?", *timeout))
		defer cancel()
		ts, err := write(ctx, *pd, args)
		if err == nil {
			fmt.Println("committed at", ts)
		}
		return err
	}
	return cmd
}
