package client_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strings"

	"github.com/mipic/haystore/client"
)

func Example() {
	ctx := context.Background()
	store, err := client.New(client.Options{
		URLs:  strings.Split(os.Getenv("HAYSTORE_URL"), ","),
		Token: os.Getenv("HAYSTORE_TOKEN"),
	})
	if err != nil {
		log.Fatal(err)
	}
	info, err := store.Put(ctx, strings.NewReader("hello"), "text/plain")
	if err != nil {
		log.Fatal(err)
	}
	reader, err := store.Get(ctx, info.ID)
	if errors.Is(err, client.ErrNotFound) {
		fmt.Println("deleted")
		return
	} else if err != nil {
		log.Fatal(err)
	}
	_, err = io.Copy(os.Stdout, reader)
	reader.Close()
	if err != nil {
		log.Fatal(err)
	}
}
