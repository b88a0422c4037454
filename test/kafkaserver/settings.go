package kafkaserver

import (
	"fmt"
	"maps"
	"strconv"
	"strings"

	"github.com/fairfeed/fairfeed/lab/proc"
)

// configure chooses the addresses, and returns each broker's settings.
func (c *Cluster) configure(config Config) []map[string]string {
	replicas := min(len(c.processes), 3)
	copies, quorum := strconv.Itoa(replicas), strconv.Itoa(replicas/2+1)
	all, voters := make([]map[string]string, len(c.processes)), make([]string, len(c.processes))
	for id := range all {
		clients, peers, controller := proc.NewAddress(), proc.NewAddress(), proc.NewAddress()
		advertised := clients
		if config.Route != nil {
			advertised = config.Route(clients)
		}
		c.Addrs, voters[id] = append(c.Addrs, advertised), fmt.Sprint(id, "@", controller)
		all[id] = map[string]string{
			"node.id":                        strconv.Itoa(id),
			"process.roles":                  "broker,controller",
			"log.dirs":                       fmt.Sprint(id, ".data"), // A list, which a comma in the folder's name would split.
			"listeners":                      fmt.Sprintf("CLIENTS://%s,PEERS://%s,CONTROLLER://%s", clients, peers, controller),
			"advertised.listeners":           fmt.Sprintf("CLIENTS://%s,PEERS://%s", advertised, peers),
			"listener.security.protocol.map": "CLIENTS:PLAINTEXT,PEERS:PLAINTEXT,CONTROLLER:PLAINTEXT",
			"inter.broker.listener.name":     "PEERS",
			"controller.listener.names":      "CONTROLLER",

			"default.replication.factor":               copies,
			"offsets.topic.replication.factor":         copies,
			"transaction.state.log.replication.factor": copies,
			"min.insync.replicas":                      quorum,
			"transaction.state.log.min.isr":            quorum,

			// These only save memory and time at the start.
			"offsets.topic.num.partitions":         "3",
			"transaction.state.log.num.partitions": "3",
			"log.cleaner.dedupe.buffer.size":       "16777216",
		}
	}
	for _, settings := range all {
		settings["controller.quorum.voters"] = strings.Join(voters, ",")
		if config.Passwords != nil {
			maps.Copy(settings, secured(config.Passwords))
		}
		maps.Copy(settings, config.Settings)
	}
	return all
}

// secured returns the settings for SASL and ACLs. The brokers call each other anonymously, on other ports.
func secured(passwords map[string]string) map[string]string {
	login := fmt.Sprintf("org.apache.kafka.common.security.plain.PlainLoginModule required user_%s=%[1]q", superuser)
	for user, password := range passwords {
		login += fmt.Sprintf(" user_%s=%q", user, password)
	}
	return map[string]string{
		"listener.security.protocol.map":                "CLIENTS:SASL_PLAINTEXT,PEERS:PLAINTEXT,CONTROLLER:PLAINTEXT",
		"listener.name.clients.sasl.enabled.mechanisms": "PLAIN",
		"listener.name.clients.plain.sasl.jaas.config":  login + ";",
		"authorizer.class.name":                         "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
		"super.users":                                   "User:ANONYMOUS;User:" + superuser,
	}
}
