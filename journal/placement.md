# Work goes where it is fresher
